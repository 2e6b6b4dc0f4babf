/** The light client, and the certificates and proofs that it checks. Nothing here uses the network. */
package epochal.trust;
