//! Ordered keys and values, in a folder or in PostgreSQL. The two differ only in how they read, write and lock.

mod count_file;
mod database;
mod embedded;
pub mod grouping;
pub mod keys;
mod postgres;
pub mod postgres_login;
mod postgres_pool;
pub mod probe;
pub mod records;
pub mod transactions;
