/** Borsh. Only {@link epochal.codec.Bytes} is for users. */
package epochal.codec;
