//! The operator's page. Its files, in `page/`, hold no data and need no token. All that it shows is read under a viewer's.

mod export;
mod reports;
mod routes;
mod viewers;

pub use routes::routes;
pub use viewers::Viewers;
