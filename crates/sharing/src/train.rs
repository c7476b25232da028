//! Sharings that travel together. Share `i` of a train is share `i` of each of its messages, end to end.
//!
//! The codes treat each column of bytes on its own, so a whole train is coded in one pass, and any stripe of columns
//! decodes without the others. Each message keeps its own key, and the shares that it would have alone.

use crate::codec::Codec;
use crate::ramp::{Fragments, choose};
use crate::{Envelope, Error, Key, Shape, Shares, Threads, payload};
use splitmesh_planted::{Bug, is_planted};
use std::ops::Range;

/// The columns in a stripe. One frame carries one share's part of one stripe.
pub const STRIPE_LEN: usize = 32 << 10;

/// The shapes of one or more messages, which differ only in their shares' length.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Train {
    shapes: Vec<Shape>,
    codec: Codec,
    width: usize,
}

impl Train {
    /// Several messages must fit one stripe, and use the code whose columns can be moved.
    pub fn new(shapes: Vec<Shape>) -> Result<Train, Error> {
        let first = *shapes.first().ok_or(Error::BadTrain)?;
        let codec = first.checked_codec()?;
        for shape in &shapes[1..] {
            if *shape != (Shape { share_len: shape.share_len, ..first }) {
                return Err(Error::BadTrain);
            }
            shape.validate()?;
        }
        let width = shapes.iter().map(Shape::fragment_len).sum();
        if shapes.len() > 1 && width > Self::widest(&first) {
            return Err(Error::BadTrain);
        }
        Ok(Train { shapes, codec, width })
    }

    /// The most that the shares' lengths may add up to, in a train of several messages like `shape`.
    pub fn widest(shape: &Shape) -> usize {
        if shape.codec == Codec::Wide as u8 { 0 } else { STRIPE_LEN }
    }

    pub fn shapes(&self) -> &[Shape] {
        &self.shapes
    }

    /// The first message's shape, whose counts are those of all.
    pub fn shape(&self) -> &Shape {
        &self.shapes[0]
    }

    /// The length of one of its shares.
    pub fn width(&self) -> usize {
        self.width
    }

    /// The bytes of its decoded fragments, padding and all.
    pub fn payload_bytes(&self) -> usize {
        self.shape().payload_fragments() * self.width
    }

    pub fn stripes(&self) -> usize {
        self.width.div_ceil(STRIPE_LEN)
    }

    /// Empty past the last stripe.
    pub fn columns(&self, stripe: usize) -> Range<usize> {
        (stripe * STRIPE_LEN).min(self.width)..((stripe + 1) * STRIPE_LEN).min(self.width)
    }

    /// Makes every share, from each message's key, envelope and body.
    pub fn split(&self, threads: Threads, messages: &[(&Key, &Envelope, &[u8])]) -> Result<Shares, Error> {
        if messages.len() != self.shapes.len() {
            return Err(Error::BadTrain);
        }
        if let [(key, envelope, body)] = messages {
            return threads.split(self.shape(), key, envelope, body);
        }
        let (mut matrix, mut column) = (vec![0; self.shape().needed() * self.width], 0);
        let mut digests = Vec::with_capacity(messages.len());
        for (shape, (key, envelope, body)) in self.shapes.iter().zip(messages) {
            let key = if is_planted(Bug::TrainHasOneKey) { messages[0].0 } else { key };
            let fragments = Fragments::new(Threads::Current, (shape, key), envelope, body)?;
            digests.push(fragments.digest);
            for (row, fragment) in matrix.chunks_mut(self.width).zip(fragments.iter(shape)) {
                row[column..][..fragment.len()].copy_from_slice(fragment);
            }
            column += shape.fragment_len();
        }
        let fragments: Vec<&[u8]> = matrix.chunks(self.width).collect();
        let bytes = self.codec.encode(threads, &self.with_len(self.width), &fragments);
        Ok(Shares { bytes, share_len: self.width, digests })
    }

    /// The most columns of its shares that can come from stock. Only full shares whose columns can be moved take any.
    pub fn stock_columns(&self) -> usize {
        if self.codec == Codec::Narrow { self.columns(0).len() } else { 0 }
    }

    /// Changes fresh keys, and the shares made from them, so that share `i` begins with `stock[i]`.
    ///
    /// For a given payload, any `z` shares and the key determine each other. So if the stock is uniform and serves
    /// once, the keys stay uniform, and the sharing is the same as any other.
    pub fn fit_to_stock(
        &self,
        threads: Threads,
        keys: &mut [Key],
        shares: &mut Shares,
        stock: &[Vec<u8>],
    ) -> Result<(), Error> {
        let (z, columns) = (self.shape().z, stock.first().map_or(0, Vec::len));
        let fits = (1..=self.stock_columns()).contains(&columns) && stock.iter().all(|row| row.len() == columns);
        if !fits || stock.len() > usize::from(z) || keys.len() != self.shapes.len() {
            return Err(Error::BadTrain);
        }
        let mut differences = vec![0; usize::from(z) * columns];
        for (index, (difference, row)) in (0..).zip(differences.chunks_mut(columns).zip(stock)) {
            difference.copy_from_slice(row);
            add(difference, shares.get(index));
        }
        if is_planted(Bug::StockPaddedWithZeros) {
            let unstocked = (0..).zip(differences.chunks_mut(columns)).skip(stock.len());
            unstocked.for_each(|(index, difference)| add(difference, shares.get(index)));
        }
        // The key that gives those differences with no payload. The code is linear, so it can be added on.
        let known: Vec<(u16, &[u8])> = (0..).zip(differences.chunks(columns)).collect();
        let key = self.codec.decode(threads, &Shape { z: 0, k: z, ..self.with_len(columns) }, &known);
        let fragments: Vec<&[u8]> = key.chunks(columns).collect();
        let added = self.codec.encode(threads, &self.with_len(columns), &fragments);
        shares.bytes.chunks_mut(self.width).zip(added.chunks(columns)).for_each(|(share, added)| add(share, added));
        let mut column = 0;
        for (key, shape) in keys.iter_mut().zip(&self.shapes) {
            for (own, fragment) in key.bytes_mut().chunks_mut(shape.fragment_len()).zip(&fragments) {
                add(own, fragment.get(column..).unwrap_or_default());
            }
            column += shape.fragment_len();
        }
        Ok(())
    }

    /// Turns at least `z + k` shares' parts of one stripe into that stripe of the payload's fragments.
    pub fn decode(&self, threads: Threads, stripe: usize, shares: &[(u16, &[u8])]) -> Result<Vec<u8>, Error> {
        if stripe >= self.stripes() {
            return Err(Error::BadTrain);
        }
        let shape = self.with_len(self.columns(stripe).len());
        Ok(self.codec.decode(threads, &shape, &choose(&shape, shares)?))
    }

    /// Rebuilds each message from all that [`Self::decode`] gave, in order, and checks its digest.
    pub fn unpack(&self, threads: Threads, mut stripes: Vec<Vec<u8>>) -> Vec<Result<payload::Unpacked, Error>> {
        let fragments = self.shape().payload_fragments();
        let mut column = 0;
        let mut payload_of = |shape: &Shape| {
            let mut payload = Vec::new();
            if let ([_], [whole]) = (&self.shapes[..], &mut stripes[..]) {
                return std::mem::take(whole);
            }
            payload.reserve_exact(fragments * shape.fragment_len());
            for fragment in 0..fragments {
                for stripe in &stripes {
                    let row = &stripe[fragment * (stripe.len() / fragments)..][column..stripe.len() / fragments];
                    payload.extend_from_slice(&row[..row.len().min(shape.fragment_len())]);
                }
            }
            column += shape.fragment_len();
            payload
        };
        self.shapes.iter().map(|shape| payload::unpack(threads, shape, payload_of(shape))).collect()
    }

    fn with_len(&self, len: usize) -> Shape {
        Shape { share_len: len as u32, ..*self.shape() }
    }
}

/// Adds in the field, as far as the shorter goes.
pub(crate) fn add(sum: &mut [u8], term: &[u8]) {
    sum.iter_mut().zip(term).for_each(|(sum, term)| *sum ^= term);
}
