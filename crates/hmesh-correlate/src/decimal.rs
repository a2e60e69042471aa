//! Non-negative decimal numbers, so that ten values of 0.1 sum to exactly 1.

/// Digits beyond this many significant ones are truncated.
const MAX_SIGNIFICANT_DIGITS: u32 = 30;
/// The exponent saturates at this magnitude, which is beyond the range of `f64`.
const MAX_EXPONENT: i32 = 511;
const EXPONENT_BITS: u32 = 10;

/// The number `mantissa × 10^exponent`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Decimal {
    mantissa: u128,
    exponent: i32,
}

impl Decimal {
    /// Parses a finite, non-negative number in decimal or scientific notation.
    pub fn parse(text: &str) -> Option<Self> {
        let text = text.trim();
        text.parse::<f64>()
            .ok()
            .filter(|number| number.is_finite() && *number >= 0.0)?;
        let (digits, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let fraction_length = digits
            .split_once('.')
            .map_or(0, |(_, fraction)| fraction.len());
        let mut exponent = i64::from(exponent.parse::<i32>().ok()?) - fraction_length as i64;
        let mut mantissa = 0u128;
        for digit in digits
            .chars()
            .filter_map(|character| character.to_digit(10))
        {
            if mantissa < 10u128.pow(MAX_SIGNIFICANT_DIGITS - 1) {
                mantissa = mantissa * 10 + u128::from(digit);
            } else {
                exponent += 1;
            }
        }
        if mantissa == 0 || exponent < -i64::from(MAX_EXPONENT) || text.starts_with('-') {
            return Some(Self::default());
        }
        while mantissa.is_multiple_of(10) {
            mantissa /= 10;
            exponent += 1;
        }
        Some(Self {
            mantissa,
            exponent: exponent.min(MAX_EXPONENT.into()) as i32,
        })
    }

    /// Returns the shortest decimal that rounds to `number`, which is what the rule file said.
    pub fn from_f64(number: f64) -> Option<Self> {
        Self::parse(&format!("{number:e}"))
    }

    /// Returns the sum of `numbers`, truncated to the significant digits of the greatest.
    pub fn compute_sum(numbers: &[Self]) -> Self {
        let positive = numbers.iter().filter(|number| number.mantissa > 0);
        let magnitude = positive.map(|number| number.get_magnitude()).max();
        let scale = MAX_SIGNIFICANT_DIGITS as i32 - 1 - magnitude.unwrap_or(0);
        let units: u128 = numbers.iter().map(|number| number.to_units(scale).0).sum();
        (Self::parse(&format!("{units}e{}", -scale)).or_else(|| Self::from_f64(f64::MAX)))
            .expect("f64::MAX is finite")
    }

    /// Packs the number into a token of [`crate::Contribution::value`].
    pub fn to_token(self) -> u128 {
        self.mantissa << EXPONENT_BITS | (self.exponent + MAX_EXPONENT) as u128
    }

    /// Reverses [`Self::to_token`].
    pub fn from_token(token: u128) -> Self {
        Self {
            mantissa: token >> EXPONENT_BITS,
            exponent: (token % (1 << EXPONENT_BITS)) as i32 - MAX_EXPONENT,
        }
    }

    /// Returns the nearest `f64`, or infinity.
    pub fn to_f64(self) -> f64 {
        convert_units_to_f64(self.mantissa, -self.exponent)
    }

    /// Returns `floor(log10(self))`, or 0 for zero.
    pub fn get_magnitude(self) -> i32 {
        self.mantissa
            .checked_ilog10()
            .map_or(0, |digits| digits as i32 + self.exponent)
    }

    /// Returns `floor(self × 10^scale)`, saturating, and whether no fraction was dropped.
    pub fn to_units(self, scale: i32) -> (u128, bool) {
        let exponent = self.exponent + scale;
        let power = 10u128.saturating_pow(exponent.unsigned_abs());
        if exponent >= 0 {
            (self.mantissa.saturating_mul(power), true)
        } else {
            (self.mantissa / power, self.mantissa.is_multiple_of(power))
        }
    }
}

impl std::fmt::Display for Decimal {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let nearest = self.to_f64();
        match Self::from_f64(nearest) == Some(*self) {
            true => nearest.fmt(formatter),
            false => write!(formatter, "{}e{}", self.mantissa, self.exponent),
        }
    }
}

/// Returns the `f64` nearest to `units × 10^-scale`.
pub(crate) fn convert_units_to_f64(units: u128, scale: i32) -> f64 {
    format!("{units}e{}", -scale)
        .parse()
        .expect("the text is a valid float literal")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notations_of_one_number_are_equal() {
        for text in [
            "1500",
            "1500.00",
            "1.5e3",
            "+15E+2",
            " 001500 ",
            "150000e-2",
        ] {
            let number = Decimal::parse(text).unwrap();
            assert_eq!(
                number,
                Decimal {
                    mantissa: 15,
                    exponent: 2
                },
                "{text}"
            );
            assert_eq!(Decimal::from_token(number.to_token()), number);
        }
    }

    #[test]
    fn negative_and_non_numeric_values_are_refused() {
        for text in [
            "-1", "", "NaN", "inf", "1e999", "0x10", "12 kB", "true", "1,5",
        ] {
            assert_eq!(Decimal::parse(text), None, "{text}");
        }
    }

    #[test]
    fn units_round_down_and_saturate() {
        let get_units = |text, scale| Decimal::parse(text).unwrap().to_units(scale);
        assert_eq!(get_units("0.129", 2), (12, false));
        assert_eq!(
            get_units("18446744073709551615", 0),
            (u64::MAX.into(), true)
        );
        assert_eq!(get_units("1e300", 0).0, u128::MAX);
        assert_eq!(get_units("1e-300", 9), (0, false));
    }
}
