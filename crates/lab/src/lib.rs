//! Plays workloads on real processes or in a simulator, and checks the record.
