/**
 * The way to the Rust client, which does all that needs a network, a signature or a hash. Nothing here is for users.
 *
 * <p>Only bytes and numbers cross. {@code crates/binding/src/messages.rs} gives each layout.
 */
package epochal.core;
