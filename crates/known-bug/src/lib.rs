//! Expected failures: tests that show a bug which `docs/known-issues.md` lists.

use proc_macro::TokenStream;
use quote::quote;
use syn::{ItemFn, LitStr, parse_macro_input};

/// Marks a test as expected to fail. The argument is the bug's name, and the attribute goes below `#[test]` or
/// `#[tokio::test]`.
///
/// The test still runs. It passes if its body panics or returns an error, and fails otherwise, so that a fix must take
/// the mark away. Mark only a test that fails every time. With `EPOCHAL_SHOW_BUGS` set, the mark has no effect.
#[proc_macro_attribute]
pub fn known_bug(name: TokenStream, test: TokenStream) -> TokenStream {
    let name = parse_macro_input!(name as LitStr);
    let ItemFn { attrs, vis, sig, block } = parse_macro_input!(test as ItemFn);
    let test = &sig.ident;
    quote! {
        #(#attrs)*
        #vis fn #test() {
            #sig #block

            let outcome = ::std::panic::catch_unwind(|| ::std::process::Termination::report(#test()));
            let passed = outcome.is_ok_and(|code| code == ::std::process::ExitCode::SUCCESS);
            if ::std::env::var_os("EPOCHAL_SHOW_BUGS").is_some() {
                assert!(passed, "{} is still open", #name);
            } else {
                assert!(!passed, "{} no longer shows: remove this mark, and its line in the README", #name);
            }
        }
    }
    .into()
}
