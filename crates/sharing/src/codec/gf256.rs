//! The field of 256 elements, modulo x^8 + x^4 + x^3 + x + 1. Every table is built by the compiler.

pub const ORDER: usize = 256;
/// How many non-zero elements there are: logarithms count modulo this.
pub const UNITS: usize = ORDER - 1;

const GENERATOR: u8 = 3;

/// `EXP[i]` is the generator to the power `i`.
pub static EXP: [u8; ORDER] = powers();

/// The field element that stands for each index: the sum of the Cantor basis elements that its bits select.
/// So `POINT[a ^ b] == POINT[a] ^ POINT[b]`, and `x^2 + x` maps `POINT[i]` to `POINT[i / 2]`.
pub static POINT: [u8; ORDER] = points();

/// The logarithm of each `POINT`, and 0 for the zero point.
pub static POINT_LOG: [u8; ORDER] = point_logs();

/// For each factor, its products with the 16 low nibbles and with the 16 high nibbles.
pub static NIBBLE_PRODUCTS: [[[u8; 16]; 2]; ORDER] = nibble_products();

pub const fn multiply(mut a: u8, mut b: u8) -> u8 {
    let mut product = 0;
    while b != 0 {
        product ^= a * (b & 1);
        a = (a << 1) ^ (0x1b * (a >> 7));
        b >>= 1;
    }
    product
}

const fn powers() -> [u8; ORDER] {
    let mut table = [1; ORDER];
    let mut i = 1;
    while i < ORDER {
        table[i] = multiply(table[i - 1], GENERATOR);
        i += 1;
    }
    table
}

const fn points() -> [u8; ORDER] {
    let mut table = [0; ORDER];
    table[1] = 1;
    let mut i = 2;
    while i < ORDER {
        let top_bit = 1 << i.ilog2();
        table[i] = if i == top_bit { least_root(table[i / 2]) } else { table[top_bit] ^ table[i ^ top_bit] };
        i += 1;
    }
    table
}

/// The smaller solution of `x^2 + x = value`.
const fn least_root(value: u8) -> u8 {
    let mut x = 0;
    while multiply(x, x) ^ x != value {
        x += 1;
    }
    x
}

const fn point_logs() -> [u8; ORDER] {
    let mut table = [0; ORDER];
    let mut i = 1;
    while i < ORDER {
        while EXP[table[i] as usize] != POINT[i] {
            table[i] += 1;
        }
        i += 1;
    }
    table
}

const fn nibble_products() -> [[[u8; 16]; 2]; ORDER] {
    let mut table = [[[0; 16]; 2]; ORDER];
    let mut i = 0;
    while i < ORDER * 16 {
        let (factor, nibble) = (i / 16, i % 16);
        table[factor][0][nibble] = multiply(factor as u8, nibble as u8);
        table[factor][1][nibble] = multiply(factor as u8, (nibble as u8) << 4);
        i += 1;
    }
    table
}
