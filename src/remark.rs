//! How every command writes to standard error.

/// If that is closed or its disk is full, the line is lost and the command goes on.
macro_rules! remark {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        let _ = writeln!(std::io::stderr(), $($argument)*);
    }};
}
