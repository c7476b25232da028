//! A private key is an `identity`, `ids` name its public half and its office, and a statement is `signed` with it.

pub mod identity;
pub mod ids;
pub mod signed;
