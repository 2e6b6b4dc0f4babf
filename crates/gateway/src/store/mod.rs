//! Ordered keys and values, in a folder or in PostgreSQL. The two differ only in how they read, write and lock.

mod embedded;
pub mod keys;
mod postgres;
pub mod records;
pub mod transactions;
