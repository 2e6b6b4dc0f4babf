//! A mark accepts the failure that it names, and no other outcome.

use epochal_known_bug::known_bug;

#[test]
#[known_bug("A0", fails_with = "too slow")]
fn a_panic_with_the_named_text_passes() {
    panic!("it is too slow");
}

#[test]
#[known_bug("A0", fails_with = "too slow")]
fn a_formatted_panic_with_the_named_text_passes() {
    assert!(std::hint::black_box(9) < 5, "{} is too slow", std::hint::black_box(9));
}

#[test]
#[known_bug("A0", fails_with = "too slow")]
fn an_error_with_the_named_text_passes() -> Result<(), &'static str> {
    Err("it is too slow")
}

#[test]
#[should_panic(expected = "this is not A0")]
#[known_bug("A0", fails_with = "too slow")]
fn a_panic_with_another_text_fails() {
    panic!("the set-up is broken");
}

#[test]
#[should_panic(expected = "two entries at one position")]
fn an_error_with_another_text_fails_and_is_shown() {
    #[known_bug("A0", fails_with = "too slow")]
    fn marked() -> Result<(), &'static str> {
        Err("two entries at one position")
    }
    marked();
}

#[test]
#[should_panic(expected = "A0 no longer shows")]
#[known_bug("A0", fails_with = "too slow")]
fn a_body_that_passes_fails() {}
