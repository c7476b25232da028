//! Where every task starts, the group's and Raft's, so that the simulator can order, pause and kill them.

#[cfg(test)]
#[expect(dead_code)]
pub mod simulated;

#[cfg(not(test))]
pub use openraft::TokioRuntime as Runtime;
#[cfg(test)]
pub use simulated::Runtime;

pub fn spawn(task: impl Future<Output = ()> + Send + 'static) {
    drop(<Runtime as openraft::AsyncRuntime>::spawn(task));
}
