//! Calls on sockets, none of which may block, and on the other simulated descriptors.

use super::{Caller, Outcome, fails};
use crate::objects::{Kind, ObjectId};
use std::net::SocketAddrV4;

/// Where the caller wants an address, and its length.
type AddressBuffer = (u64, u64);

impl Caller<'_> {
    /// `None` unless it is of IPv4.
    fn read_address(&mut self, at: u64) -> Option<SocketAddrV4> {
        let [family, _, high, low, ip @ ..]: [u8; 8] = self.memory().read(at, 8).try_into().ok()?;
        (i32::from(family) == libc::AF_INET).then(|| SocketAddrV4::new(ip.into(), u16::from_be_bytes([high, low])))
    }

    fn give_address(&mut self, address: SocketAddrV4, (at, len_at): AddressBuffer) -> Outcome {
        if at != 0 {
            let parts: [&[u8]; 4] =
                [&[libc::AF_INET as u8, 0], &address.port().to_be_bytes(), &address.ip().octets(), &[0; 8]];
            self.memory().write(at, &parts.concat());
            self.memory().write(len_at, &16u32.to_le_bytes());
        }
        Outcome::Returns(0)
    }

    pub fn socket_pair(&mut self, descriptors: u64) -> Outcome {
        assert_eq!(self.tracee.run_call(), 0);
        let machine = self.kernel.process(self.process).machine;
        for (at, end) in [descriptors, descriptors + 4].into_iter().zip(self.kernel.socket_pair(machine)) {
            let descriptor = self.memory().read_u32(at);
            self.name(descriptor.into(), end);
        }
        Outcome::LeftToLinux
    }

    /// Linux makes a Unix socket's file, and never listens there.
    pub fn bind(&mut self, socket: ObjectId, address: u64) -> Outcome {
        if i32::from(self.memory().read(address, 1)[0]) == libc::AF_UNIX {
            return Outcome::LeftToLinux;
        }
        let Some(address) = self.read_address(address) else { return fails(libc::EADDRNOTAVAIL) };
        if *self.kernel.net.listeners.entry(address).or_insert(socket) != socket {
            return fails(libc::EADDRINUSE);
        }
        *self.kernel.objects.kind(socket) = Kind::Listener(address, Default::default());
        Outcome::Returns(0)
    }

    pub fn connect(&mut self, socket: ObjectId, address: u64) -> Outcome {
        let Some(address) = self.read_address(address) else { return fails(libc::ENETUNREACH) };
        let machine = self.kernel.process(self.process).machine;
        self.kernel.dial(socket, machine, address);
        fails(libc::EINPROGRESS)
    }

    pub fn accept(&mut self, listener: ObjectId, address: AddressBuffer, flags: u64) -> Outcome {
        let Kind::Listener(_, backlog) = self.kernel.objects.kind(listener) else { return fails(libc::EAGAIN) };
        let Some(stream) = backlog.pop_front() else { return fails(libc::EAGAIN) };
        self.peers_address(stream, address);
        let arguments = [libc::AF_INET as u64, libc::SOCK_STREAM as u64 | flags, 0];
        self.name(self.tracee.run_instead(self.call, libc::SYS_socket, arguments), stream)
    }

    pub fn own_address(&mut self, socket: ObjectId, buffer: AddressBuffer) -> Outcome {
        let address = match self.kernel.objects.kind(socket) {
            Kind::Listener(address, _) => *address,
            Kind::Stream(stream) => stream.local,
            _ => return Outcome::LeftToLinux,
        };
        self.give_address(address, buffer)
    }

    pub fn peers_address(&mut self, socket: ObjectId, buffer: AddressBuffer) -> Outcome {
        let address = match self.kernel.objects.kind(socket) {
            Kind::Stream(stream) if stream.is_connected => stream.remote,
            _ => return fails(libc::ENOTCONN),
        };
        self.give_address(address, buffer)
    }

    pub fn option(&mut self, socket: ObjectId, option: (i32, i32), value: u64) -> Outcome {
        let ((libc::SOL_SOCKET, libc::SO_ERROR), Kind::Stream(stream)) = (option, self.kernel.objects.kind(socket))
        else {
            return Outcome::LeftToLinux;
        };
        let error = stream.error.unwrap_or(0);
        self.memory().write(value, &error.to_le_bytes());
        Outcome::Returns(0)
    }

    pub fn read(&mut self, object: ObjectId, buffer: u64, len: u64, only_peeks: bool) -> Outcome {
        let read = match self.kernel.objects.kind(object) {
            Kind::Stream(stream) => stream.read(len as usize, only_peeks),
            Kind::Flag { is_raised, .. } => {
                std::mem::take(is_raised).then(|| 1u64.to_le_bytes().into()).ok_or(libc::EAGAIN)
            }
            _ => Err(libc::ENOTCONN),
        };
        read.map_or_else(fails, |bytes| {
            self.memory().write(buffer, &bytes);
            Outcome::Returns(bytes.len() as i64)
        })
    }

    /// `parts` has the address and the length of each.
    pub fn write(&mut self, object: ObjectId, parts: &[u64]) -> Outcome {
        let bytes = parts.chunks(2).map(|part| self.memory().read(part[0], part[1])).collect::<Vec<_>>().concat();
        let written = Outcome::Returns(bytes.len() as i64);
        match self.kernel.objects.kind(object) {
            Kind::Stream(_) => return self.kernel.write_to(object, bytes).map_or_else(fails, |()| written),
            Kind::Flag { .. } => self.kernel.raise(object),
            Kind::Console => self.print(bytes),
            _ => return fails(libc::ENOTCONN),
        }
        written
    }

    fn print(&mut self, bytes: Vec<u8>) {
        let (now, process) = (self.kernel.now, self.kernel.process(self.process));
        process.unfinished_line.extend(bytes);
        let whole = process.unfinished_line.iter().rposition(|byte| *byte == b'\n').map_or(0, |at| at + 1);
        let (name, lines) = (process.name.clone(), Vec::from_iter(process.unfinished_line.drain(..whole)));
        self.kernel.log.extend(String::from_utf8_lossy(&lines).lines().map(|line| (now, format!("{name}: {line}"))));
    }
}
