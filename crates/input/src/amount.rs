//! An amount of money as someone wrote it, and the rule for when it can mean only one sum.

use std::fmt;
use std::io::Read;
use std::str::FromStr;

use epochal_protocol::Currency;

use crate::{Flaw, Table};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Unit {
    Major,
    Minor,
}

/// An amount whose currency may not be known yet: `2.50`, `100EUR`, `250minor`, or a bare `100`, which states no unit.
#[derive(Clone, Debug)]
pub struct Amount {
    /// The number, with its decimal mark as it was written.
    number: Box<str>,
    unit: Option<Unit>,
    currency: Option<Currency>,
    /// Whether the mark could as well separate thousands.
    may_be_thousands: bool,
}

/// A flag has one notation, in which a point is the decimal mark.
impl FromStr for Amount {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        if text.contains(',') {
            return Err(format!(
                "`{text}` has a comma; write a decimal point and no other mark, like 1234.50"
            ));
        }
        Self::parse(text, None, true)
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.number)
    }
}

impl Amount {
    fn parse(text: &str, column_unit: Option<Unit>, is_point_decimal: bool) -> Result<Self, String> {
        let wrong = || format!("`{text}` is not an amount; write it like 2.50");
        let (number, suffix) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
        let number = number.trim_end();
        let (unit, currency) = match suffix {
            "" => (None, None),
            minor if minor.eq_ignore_ascii_case("minor") => (Some(Unit::Minor), None),
            code => (Some(Unit::Major), Some(code.parse().map_err(|_| wrong())?)),
        };
        let (whole, fraction) = number.split_once(['.', ',']).unwrap_or((number, ""));
        let is_separator = |c: char| c.is_whitespace() || ".,'’".contains(c);
        if !whole.starts_with(|c: char| c.is_ascii_digit())
            || !number.chars().all(|c| c.is_ascii_digit() || is_separator(c))
        {
            return Err(wrong());
        }
        if whole.contains(is_separator) || fraction.contains(is_separator) {
            return Err(format!(
                "`{text}` has a separator between thousands; write it without, like 1234.50"
            ));
        }
        let has_mark = whole.len() < number.len();
        let units = [unit, column_unit, has_mark.then_some(Unit::Major)];
        if units.contains(&Some(Unit::Major)) && units.contains(&Some(Unit::Minor)) {
            return Err(format!("`{text}` is said to be in both units; minor units are whole numbers"));
        }
        let is_grouped = whole.len() <= 3 && !whole.starts_with('0') && fraction.len() == 3;
        Ok(Self {
            number: number.into(),
            unit: units.into_iter().flatten().next(),
            currency,
            may_be_thousands: is_grouped && !(is_point_decimal && number.contains('.')),
        })
    }

    /// Whether it is a whole number with no unit, and would be another sum in each unit of a currency with these decimals.
    pub fn lacks_unit(&self, decimals: u8) -> bool {
        self.unit.is_none() && decimals > 0 && self.number.bytes().any(|digit| digit != b'0')
    }

    /// The currency that it names, if any.
    pub fn currency(&self) -> Option<Currency> {
        self.currency
    }

    /// Whether it is known to be in major units.
    pub fn is_major(&self) -> bool {
        self.unit == Some(Unit::Major)
    }

    /// The same, in minor units if it states no unit.
    pub fn or_minor(self) -> Self {
        Self { unit: self.unit.or(Some(Unit::Minor)), ..self }
    }

    /// Its minor units, if it is written in them, so that the currency does not matter.
    pub fn as_minor(&self) -> Option<u64> {
        if self.unit == Some(Unit::Minor) { self.number.parse().ok() } else { None }
    }

    /// Its minor units in this currency. It never rounds, and fails if the amount could mean two sums.
    pub fn minor_units(&self, currency: Currency, decimals: u8) -> Result<u64, String> {
        if let Some(stated) = self.currency.filter(|&stated| stated != currency) {
            return Err(format!("`{self}` is said to be in {stated}, but the account is in {currency}"));
        }
        if self.lacks_unit(decimals) {
            return Err(format!(
                "`{self}` could be in major or in minor units; write {self}.{} or {self}{currency} for major units, or \
                 {self}minor for minor units",
                "0".repeat(decimals.into())
            ));
        }
        if !self.is_major() {
            return self.number.parse().map_err(|_| format!("`{self}` is too large an amount"));
        }
        if self.may_be_thousands && decimals >= 3 {
            return Err(format!(
                "in `{self}`, the mark could be a decimal one or separate thousands; give minor units, or save the file \
                 with commas between its columns and with decimal points"
            ));
        }
        currency.minor_units(&self.number.replace(',', "."), decimals)
    }
}

/// A table's column of money. Its heading may state the unit: `amount`, `amount_major` or `amount_minor`.
#[derive(Clone, Copy, Debug)]
pub struct AmountColumn {
    column: usize,
    name: &'static str,
    unit: Option<Unit>,
    is_point_decimal: bool,
}

impl AmountColumn {
    /// The table's `column`, which must have been declared with [`Column::money`](crate::Column::money).
    pub fn of<R: Read>(table: &Table<R>, column: usize) -> Self {
        let (name, suffix) = table.heading(column);
        let unit = match suffix {
            "_major" => Some(Unit::Major),
            "_minor" => Some(Unit::Minor),
            _ => None,
        };
        // Where the decimal mark is a comma, spreadsheets put something else between the columns.
        Self { column, name, unit, is_point_decimal: table.delimiter() == b',' }
    }

    /// The amount in the table's current row.
    pub fn read<R: Read>(&self, table: &Table<R>) -> Result<Amount, Flaw> {
        table.parse(self.column, |text| Amount::parse(text, self.unit, self.is_point_decimal))
    }

    /// As [`Amount::minor_units`], with advice that suits a file.
    pub fn minor_units(&self, amount: &Amount, currency: Currency, decimals: u8) -> Result<u64, String> {
        if amount.lacks_unit(decimals) {
            Err(self.ambiguity(amount))
        } else {
            amount.minor_units(currency, decimals)
        }
    }

    /// Why an amount that lacks a unit is refused.
    pub fn ambiguity(&self, amount: &Amount) -> String {
        let name = self.name;
        format!(
            "`{amount}` could be in major or in minor units, since a spreadsheet saves {amount}.00 as {amount}; head the \
             column `{name}_major` if it is in major units, like euros, or `{name}_minor` if in minor ones, like cents"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Column;

    fn flag(text: &str, decimals: u8) -> Result<u64, String> {
        text.parse::<Amount>()?.minor_units("XTS".parse().unwrap(), decimals)
    }

    fn cell(file: &str, decimals: u8) -> Result<u64, String> {
        const COLUMNS: &[Column] = &[Column::required("to"), Column::money("amount")];
        let mut table = Table::new(file.as_bytes(), COLUMNS).unwrap();
        assert!(table.advance().unwrap());
        let column = AmountColumn::of(&table, 1);
        let amount = column.read(&table).map_err(|flaw| flaw.why)?;
        column.minor_units(&amount, "XTS".parse().unwrap(), decimals)
    }

    #[test]
    fn a_flag_that_can_mean_one_sum_is_read_as_that() {
        for (text, decimals, minor) in [
            ("2.50", 2, 250),
            ("100.5", 2, 10_050),
            ("100XTS", 2, 10_000),
            ("2.50 XTS", 2, 250),
            ("250minor", 2, 250),
            ("100", 0, 100),
            ("0", 2, 0),
            ("1.234", 3, 1_234),
            ("184467440737095516.15", 2, u64::MAX),
        ] {
            assert_eq!(flag(text, decimals), Ok(minor), "{text}");
        }
    }

    #[test]
    fn any_other_flag_is_refused_with_its_cause() {
        for (text, decimals, cause) in [
            ("100", 2, "write 100.00 or 100XTS for major units, or 100minor"),
            ("2.500", 2, "has 2 decimals"),
            ("1.000", 0, "has 0 decimals"),
            ("1,234", 3, "has a comma"),
            ("5USD", 2, "in USD, but the account is in XTS"),
            ("2.50minor", 2, "both units"),
            ("1 000.00", 2, "between thousands"),
            ("184467440737095516.16", 2, "too large"),
            ("18446744073709551616minor", 2, "too large"),
            ("-2.50", 2, "not an amount"),
            ("1.2E+03", 2, "not an amount"),
            ("", 2, "not an amount"),
        ] {
            let why = flag(text, decimals).unwrap_err();
            assert!(why.contains(cause), "{text}: {why}");
        }
    }

    #[test]
    fn a_cell_that_can_mean_one_sum_is_read_as_that() {
        for (file, decimals, minor) in [
            ("to,amount_major\n1,100", 2, 10_000),
            ("to,Amount_Minor\n1,100", 2, 100),
            ("to,amount\n1,100", 0, 100),
            ("to;amount\n1;2500,00", 2, 250_000),
            ("to,amount\n1,\"12,5\"", 2, 1_250),
            ("to,amount\n1,1.234", 3, 1_234),
            ("to;amount\n1;0,234", 3, 234),
            ("to;amount\n1;1234,567", 3, 1_234_567),
        ] {
            assert_eq!(cell(file, decimals), Ok(minor), "{file}");
        }
    }

    #[test]
    fn any_other_cell_is_refused_with_its_cause() {
        for (file, decimals, cause) in [
            ("to,amount\n1,100", 2, "head the column `amount_major`"),
            ("to,amount_minor\n1,12.5", 2, "both units"),
            ("to,amount_major\n1,100minor", 2, "both units"),
            ("to,amount_major\n1,2.500", 2, "has 2 decimals"),
            ("to;amount\n1;1.234,50", 2, "between thousands"),
            ("to;amount\n1;1.234", 3, "or separate thousands"),
            ("to;amount\n1;1,234", 3, "or separate thousands"),
            ("to,amount\n1,\"1,234\"", 3, "or separate thousands"),
        ] {
            let why = cell(file, decimals).unwrap_err();
            assert!(why.contains(cause), "{file}: {why}");
        }
    }
}
