//! Experiment: the record layer on rustls's keys. It has no key updates or alerts, so it only shows the most to gain.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::{ConnectionTrafficSecrets, Error, ExtractedSecrets};

struct Direction {
    key: LessSafeKey,
    iv: [u8; 12],
    seq: u64,
}

impl Direction {
    fn new((seq, secrets): (u64, ConnectionTrafficSecrets)) -> Self {
        let ConnectionTrafficSecrets::Aes256Gcm { key, iv } = secrets else { panic!() };
        let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key.as_ref()).unwrap());
        Self { key, iv: iv.as_ref().try_into().unwrap(), seq }
    }

    fn nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        nonce[4..].iter_mut().zip(self.seq.to_be_bytes()).for_each(|(a, b)| *a ^= b);
        self.seq += 1;
        Nonce::assume_unique_for_key(nonce)
    }
}

pub struct Records {
    tx: Direction,
    rx: Direction,
}

impl Records {
    pub fn new(secrets: ExtractedSecrets) -> Self {
        Self { tx: Direction::new(secrets.tx), rx: Direction::new(secrets.rx) }
    }

    pub fn process(&mut self, received: &mut [u8], sinks: &mut super::Sinks<'_>) -> Result<usize, Error> {
        let mut used = 0;
        while let Some((header, rest)) = received[used..].split_first_chunk_mut::<5>()
            && let Some(body) = rest.get_mut(..usize::from(u16::from_be_bytes([header[3], header[4]])))
        {
            used += 5 + body.len();
            let nonce = self.rx.nonce();
            let plain = self.rx.key.open_in_place(nonce, Aad::from(*header), body).map_err(|_| Error::DecryptError)?;
            let Some((23, plain)) = plain.split_last() else { return Err(Error::DecryptError) };
            sinks.plaintext.extend_from_slice(plain);
        }
        for plain in sinks.to_encrypt.chunks(16 << 10) {
            let [high, low] = (plain.len() as u16 + 17).to_be_bytes();
            let header = [23, 3, 3, high, low];
            sinks.wire.extend_from_slice(&header);
            let start = sinks.wire.len();
            sinks.wire.extend_from_slice(plain);
            sinks.wire.push(23);
            let nonce = self.tx.nonce();
            let tag = self.tx.key.seal_in_place_separate_tag(nonce, Aad::from(header), &mut sinks.wire[start..]);
            sinks.wire.extend_from_slice(tag.map_err(|_| Error::EncryptError)?.as_ref());
        }
        Ok(used)
    }
}
