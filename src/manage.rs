//! Looking after one office: its data (`backup`, `repair`), its machines (`member`) and its users (`token`, `page`).

pub mod backup;
pub mod member;
pub mod page;
pub mod repair;
pub mod token;
