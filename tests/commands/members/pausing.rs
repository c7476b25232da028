//! A member that stops answering for a while, and then goes on where it was.

use super::*;
use std::time::{Duration, Instant};

struct Paused(u32);

impl Drop for Paused {
    fn drop(&mut self) {
        signal(self.0, Signal::CONT);
    }
}

#[test]
fn the_others_carry_on_while_the_leader_is_paused_again_and_again() {
    let group = Group::up();
    let (members, field) = (group.members.clone(), group.field.clone());
    let mut sent = Vec::new();
    for _ in 0..3 {
        let leader = group.leader();
        let others = [1, 2].map(|step| members[(leader + step) % 3].clone());
        let start = Instant::now();
        let paused = Paused(members[leader].pid);
        signal(paused.0, Signal::STOP);
        sent.push(send(&others, &field, sent.len()));
        let accepted = start.elapsed();
        assert_inbox(std::slice::from_ref(&field), &sent);
        let delivered = start.elapsed();
        std::thread::sleep(Duration::from_millis(500));
        drop(paused);
        let resumed = Instant::now();
        wait_until_serving(&members[leader], 3);
        println!("accepted after {accepted:?}, delivered after {delivered:?}, back after {:?}", resumed.elapsed());
        sent.push(send(&members[leader..=leader], &field, sent.len()));
    }
    assert_inbox(&[field], &sent);
}
