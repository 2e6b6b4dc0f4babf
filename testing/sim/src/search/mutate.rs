//! Small changes to a strategy: at random to explore, and towards the plainest to shrink.
//!
//! Both work on the strategy's serialised form, so a new move or field needs nothing here.

use std::mem::discriminant;

use serde::Serialize;
use serde::de::DeserializeOwned;
use toml::Value;

use super::generate::Draw;
use super::strategy::{Filter, Puppets, Rule, Setting, Strategy};
use crate::Rng;

const MAX_FILTERS: usize = 4;
const MAX_RULES: usize = 8;
/// Shrinking leaves these fields alone, since smaller values are not plainer.
const ARBITRARY: [&str; 3] = ["committee", "seed", "these"];

/// Makes one to three changes, some of which borrow from `mate`.
pub(super) fn mutate(parent: &Strategy, mate: &Strategy, rng: &mut Rng) -> Strategy {
    let mut child = parent.clone();
    for _ in 0..rng.one_of([1, 1, 2, 3]) {
        match rng.within(0..=15) {
            0 | 1 => graft(&mut child.setting, &Setting::draw(rng), rng),
            2 => graft(&mut child.puppets, &Puppets::draw(rng), rng),
            3 => add(&mut child.filters, Filter::draw(rng), MAX_FILTERS, rng),
            4 => remove(&mut child.filters, rng),
            5 | 6 => {
                if let Some(filter) = rng.pick(&mut child.filters) {
                    graft(filter, &Filter::draw(rng), rng);
                }
            }
            7..=9 => add(&mut child.rules, Rule::draw(rng), MAX_RULES, rng),
            10 => remove(&mut child.rules, rng),
            11 => {
                if let Some(rule) = rng.pick(&mate.rules) {
                    add(&mut child.rules, rule.clone(), MAX_RULES, rng);
                }
            }
            _ => {
                if let Some(rule) = rng.pick(&mut child.rules) {
                    let mut donors = std::iter::repeat_with(|| Rule::draw(rng));
                    let alike = donors.find(|donor| discriminant(&donor.send) == discriminant(&rule.send));
                    graft(rule, &alike.expect("every move can be drawn"), rng);
                }
            }
        }
    }
    child
}

fn add<T>(items: &mut Vec<T>, item: T, most: usize, rng: &mut Rng) {
    if items.len() >= most {
        remove(items, rng);
    }
    items.push(item);
}

fn remove<T>(items: &mut Vec<T>, rng: &mut Rng) {
    if let Some(index) = rng.pick(0..items.len()) {
        items.remove(index);
    }
}

/// Copies one of the fields in which `donor` differs.
fn graft<T: Serialize + DeserializeOwned>(target: &mut T, donor: &T, rng: &mut Rng) {
    let mut value = to_value(target);
    let mut variants = Vec::new();
    differences(&value, &to_value(donor), &mut variants);
    if let Some(variant) = rng.pick(variants) {
        value = variant;
    }
    *target = value.try_into().expect("each field comes from a value of the same type");
}

/// Every value that is `ours` with one field taken from `theirs`.
fn differences(ours: &Value, theirs: &Value, variants: &mut Vec<Value>) {
    match (ours, theirs) {
        (Value::Table(fields), Value::Table(others)) if fields.keys().eq(others.keys()) => {
            for (name, field) in fields {
                let mut inner = Vec::new();
                differences(field, &others[name], &mut inner);
                variants.extend(inner.into_iter().map(|changed| replaced(ours, name.as_str(), changed)));
            }
        }
        _ if ours != theirs => variants.push(theirs.clone()),
        _ => {}
    }
}

/// Simplifies a strategy for as long as `still_works` holds, asking it at most `attempts` times.
pub fn shrink(
    strategy: &Strategy,
    attempts: usize,
    mut still_works: impl FnMut(&Strategy) -> bool,
) -> Strategy {
    let (mut best, mut next, mut failures) = (strategy.clone(), 0, 0);
    for _ in 0..attempts {
        let mut candidates = simpler(&to_value(&best));
        // The candidates that remove most come first.
        candidates.sort_by_cached_key(|candidate| candidate.to_string().len());
        if failures >= candidates.len() {
            break;
        }
        next %= candidates.len();
        let candidate = candidates.swap_remove(next).try_into().expect("it has the same fields");
        if still_works(&candidate) {
            (best, failures) = (candidate, 0);
        } else {
            (next, failures) = (next + 1, failures + 1);
        }
    }
    best
}

/// Every value that is one step plainer.
fn simpler(value: &Value) -> Vec<Value> {
    match value {
        Value::Boolean(true) => vec![Value::Boolean(false)],
        Value::Integer(1) => vec![Value::Integer(0)],
        Value::Integer(number @ 2..) => vec![Value::Integer(0), Value::Integer(number / 2)],
        Value::Array(items) => {
            let mut variants = Vec::new();
            for (index, item) in items.iter().enumerate() {
                variants.push(Value::Array([&items[..index], &items[index + 1..]].concat()));
                variants.extend(simpler(item).into_iter().map(|plainer| replaced(value, index, plainer)));
            }
            variants
        }
        Value::Table(fields) => {
            let mut variants = Vec::new();
            for (name, field) in fields.iter().filter(|(name, _)| !ARBITRARY.contains(&name.as_str())) {
                variants.extend(
                    simpler(field).into_iter().map(|plainer| replaced(value, name.as_str(), plainer)),
                );
            }
            variants
        }
        _ => Vec::new(),
    }
}

fn replaced(whole: &Value, index: impl toml::value::Index, part: Value) -> Value {
    let mut whole = whole.clone();
    whole[index] = part;
    whole
}

fn to_value(value: &impl Serialize) -> Value {
    Value::try_from(value).expect("a strategy is plain data")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::search::strategy::Move;

    #[test]
    fn every_descendant_keeps_the_fault_bound_and_survives_a_file() {
        let rng = &mut Rng::new(0, "test");
        let mut strategy = Strategy::draw(rng);
        for _ in 0..300 {
            strategy = mutate(&strategy, &Strategy::draw(rng), rng);
            assert_eq!(strategy.to_string().parse(), Ok(strategy.clone()));
        }
    }

    #[test]
    fn shrinking_keeps_only_what_matters() {
        let works = |strategy: &Strategy| {
            let is_long =
                |rule: &Rule| matches!(&rule.send, Move::Blocks(blocks) if blocks.extra_blocks >= 20);
            strategy.rules.iter().any(is_long)
        };
        let rng = &mut Rng::new(0, "test");
        let mut drawn = std::iter::repeat_with(|| Strategy::draw(rng));
        let large = drawn.find(|strategy| works(strategy) && strategy.rules.len() > 3).expect("endless");

        let small = shrink(&large, 1000, works);
        let [Rule { send: Move::Blocks(blocks), delay_ms: 0, .. }] = &small.rules[..] else {
            panic!("{small}")
        };
        assert!((20..40).contains(&blocks.extra_blocks) && small.filters.is_empty(), "{small}");
    }
}
