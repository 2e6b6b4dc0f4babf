//! `trace.csv`: what each client sends, and when.

use std::collections::HashSet;

use anyhow::{Result, bail, ensure};
use epochal_protocol::{AccountId, ClientId};

use super::Population;
use super::table::{number, rows};

/// Far longer than any run, and far from overflow.
const MAX_US: i64 = 1 << 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step {
    pub at_us: i64,
    pub client: ClientId,
    pub call: Call,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    Transfer {
        from: AccountId,
        to: AccountId,
        amount: u64,
    },
    Read(AccountId),
    /// The client's latest transfer again, byte for byte, to another validator.
    Resend,
}

pub fn parse(text: &str, population: &Population) -> Result<Vec<Step>> {
    let clients = population.clients;
    let account = |column, cell: &str| number(column, cell).map(AccountId);
    let (mut steps, mut have_sent) = (Vec::<Step>::new(), HashSet::new());
    rows(
        text,
        ["at_us", "client", "op", "from", "to", "amount"],
        |[at_us, client, op, from, to, amount]| {
            let (at_us, client) = (number("at_us", at_us)?, number("client", client)?);
            ensure!(
                (-MAX_US..MAX_US).contains(&at_us),
                "`at_us` counts from the start of the run, not from 1970"
            );
            ensure!(steps.last().is_none_or(|last| last.at_us <= at_us), "the rows must be in time order");
            ensure!(client < clients, "there is no client {client}; network.json has {clients}");
            let call = match op {
                "transfer" => {
                    have_sent.insert(client);
                    let (from, to) = (account("from", from)?, account("to", to)?);
                    Call::Transfer { from, to, amount: number("amount", amount)? }
                }
                "read" => Call::Read(account("from", from)?),
                "resend" if have_sent.contains(&client) => Call::Resend,
                "resend" => return Ok(()),
                _ => bail!("`{op}` is not an op; use transfer, read or resend"),
            };
            steps.push(Step { at_us, client: ClientId(client), call });
            Ok(())
        },
    )?;
    Ok(steps)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parsed(rows: &str) -> Result<Vec<Step>> {
        let population = Population { validators: 1, stakes: vec![1], clients: 2, accounts: 10, balance: 5 };
        parse(&format!("at_us,client,op,from,to,amount\n{rows}"), &population)
    }

    #[test]
    fn unused_columns_may_be_empty_or_zero() {
        let steps = parsed("0,1,transfer,3,4,2\r\n5,0,read,9,,\n5,1,resend,0,0,0\n").unwrap();
        let transfer = Call::Transfer { from: AccountId(3), to: AccountId(4), amount: 2 };
        let calls: Vec<_> = steps.iter().map(|step| step.call).collect();
        assert_eq!(calls, [transfer, Call::Read(AccountId(9)), Call::Resend]);
    }

    #[test]
    fn cells_may_be_quoted_and_a_resend_of_nothing_is_passed_over() {
        let steps = parsed("0,0,resend\n# a remark\n  \n\"5\",0,\"read\",10\n").unwrap();
        assert_eq!(steps, [Step { at_us: 5, client: ClientId(0), call: Call::Read(AccountId(10)) }]);
    }

    #[test]
    fn a_bad_row_is_refused_with_its_line_number() {
        for (row, complaint) in [
            ("4,0,read,1,,", "time order"),
            ("6,2,read,1,,", "no client 2"),
            ("6,0,transfer,0,1,-1", "`amount`"),
            ("6,0,mint,0,1,1", "not an op"),
            ("6,0,read,0,1,1,1", "more than 6 columns"),
        ] {
            let error = format!("{:#}", parsed(&format!("5,0,read,1,,\n\n{row}")).unwrap_err());
            assert!(error.starts_with("line 4: ") && error.contains(complaint), "{error}");
        }
    }
}
