//! Adaptive odds for a range coder. Stored blocks depend on every number here, so none may change.

use constriction::stream::model::{DecoderModel, EncoderModel, EntropyModel};
use constriction::stream::queue::{DefaultRangeDecoder, DefaultRangeEncoder};
use constriction::stream::{Decode, Encode};
use std::borrow::Borrow;
use std::num::NonZeroU32;

const PRECISION: usize = 24;
/// Numbers below this are a symbol each. Larger ones are a symbol for their length, and then their bits.
const SMALL: u64 = 8;
const BITS_AT_ONCE: u32 = 16;

/// Each symbol is as likely as its weight. Their sum must stay below `1 << PRECISION`.
#[derive(Clone)]
pub struct Odds {
    weights: Vec<u32>,
    total: u32,
}

impl Odds {
    pub fn new(weights: Vec<u32>) -> Self {
        Self { total: weights.iter().sum(), weights }
    }

    pub fn even(symbols: usize) -> Self {
        Self::new(vec![1; symbols])
    }

    /// For [`Encoder::number`] and [`Decoder::number`].
    pub fn of_numbers() -> Self {
        Self::even(symbol_of(u64::MAX) + 1)
    }

    pub fn weight(&self, symbol: usize) -> u32 {
        self.weights[symbol]
    }

    pub fn set(&mut self, symbol: usize, weight: u32) {
        self.total = self.total - self.weights[symbol] + weight;
        self.weights[symbol] = weight;
    }

    /// Makes a symbol that has just been seen cheaper.
    pub fn learn(&mut self, symbol: usize) {
        self.set(symbol, self.weights[symbol] + 16);
    }

    fn interval(&self, symbol: usize, below: u32) -> Option<(u32, NonZeroU32)> {
        let scaled = |sum: u32| (u64::from(sum) << PRECISION).checked_div(self.total.into()).map(|at| at as u32);
        let start = scaled(below)?;
        Some((start, NonZeroU32::new(scaled(below + self.weights[symbol])? - start)?))
    }
}

impl EntropyModel<PRECISION> for Odds {
    type Symbol = usize;
    type Probability = u32;
}

impl EncoderModel<PRECISION> for Odds {
    fn left_cumulative_and_probability(&self, symbol: impl Borrow<usize>) -> Option<(u32, NonZeroU32)> {
        self.interval(*symbol.borrow(), self.weights[..*symbol.borrow()].iter().sum())
    }
}

impl DecoderModel<PRECISION> for Odds {
    fn quantile_function(&self, quantile: u32) -> (usize, u32, NonZeroU32) {
        let wanted = (((u64::from(quantile) + 1) * u64::from(self.total) - 1) >> PRECISION) as u32;
        let (mut symbol, mut below) = (0, 0);
        while below + self.weights[symbol] <= wanted {
            below += self.weights[symbol];
            symbol += 1;
        }
        let (start, len) = self.interval(symbol, below).expect("the symbol found has a weight");
        (symbol, start, len)
    }
}

/// This many bits, all values alike.
struct Bits(u32);

impl Bits {
    fn interval(&self, value: u32) -> (u32, NonZeroU32) {
        let shift = PRECISION as u32 - self.0;
        (value << shift, NonZeroU32::new(1 << shift).expect("a power of two"))
    }
}

impl EntropyModel<PRECISION> for Bits {
    type Symbol = u32;
    type Probability = u32;
}

impl EncoderModel<PRECISION> for Bits {
    fn left_cumulative_and_probability(&self, value: impl Borrow<u32>) -> Option<(u32, NonZeroU32)> {
        Some(self.interval(*value.borrow()))
    }
}

impl DecoderModel<PRECISION> for Bits {
    fn quantile_function(&self, quantile: u32) -> (u32, u32, NonZeroU32) {
        let value = quantile >> (PRECISION as u32 - self.0);
        let (start, len) = self.interval(value);
        (value, start, len)
    }
}

fn symbol_of(number: u64) -> usize {
    if number < SMALL { number as usize } else { (number.ilog2() - SMALL.ilog2()) as usize + SMALL as usize }
}

/// Where each group of a number's bits starts, and how long it is. The highest bit goes without saying.
fn bit_groups(highest: u32) -> impl Iterator<Item = (u32, u32)> {
    (0..highest).step_by(BITS_AT_ONCE as usize).map(move |start| (start, BITS_AT_ONCE.min(highest - start)))
}

#[derive(Default)]
pub struct Encoder(DefaultRangeEncoder);

impl Encoder {
    pub fn symbol(&mut self, odds: &Odds, symbol: usize) {
        self.0.encode_symbol(symbol, odds).expect("only symbols with a weight are written");
    }

    pub fn number(&mut self, odds: &mut Odds, number: u64) {
        self.symbol(odds, symbol_of(number));
        odds.learn(symbol_of(number));
        if number >= SMALL {
            for (start, len) in bit_groups(number.ilog2()) {
                let bits = (number >> start) as u32 & ((1 << len) - 1);
                self.0.encode_symbol(bits, Bits(len)).expect("any bits can be written");
            }
        }
    }

    pub fn finish(self) -> Vec<u8> {
        let Ok(words) = self.0.into_compressed();
        words.into_iter().flat_map(u32::to_le_bytes).collect()
    }
}

/// Reads only what has passed its checksum, and gives `None` if that still makes no sense.
pub struct Decoder(DefaultRangeDecoder);

impl Decoder {
    pub fn new(bytes: &[u8]) -> Self {
        let words: Vec<u32> = bytes.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect();
        let Ok(decoder) = DefaultRangeDecoder::from_compressed(words);
        Self(decoder)
    }

    pub fn symbol(&mut self, odds: &Odds) -> Option<usize> {
        if odds.total == 0 { None } else { self.0.decode_symbol(odds).ok() }
    }

    pub fn number(&mut self, odds: &mut Odds) -> Option<u64> {
        let symbol = self.symbol(odds)?;
        odds.learn(symbol);
        let Some(doublings) = (symbol as u32).checked_sub(SMALL as u32) else { return Some(symbol as u64) };
        let highest = doublings + SMALL.ilog2();
        bit_groups(highest).try_fold(1 << highest, |number: u64, (start, len)| {
            Some(number | u64::from(self.0.decode_symbol(Bits(len)).ok()?) << start)
        })
    }
}
