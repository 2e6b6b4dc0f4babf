//! Expected failures: tests that show a bug which the README's known issues list.

use proc_macro::TokenStream;
use quote::quote;
use syn::parse::{Parse, ParseStream};
use syn::{ItemFn, LitStr, ReturnType, Token, parse_macro_input};

mod keyword {
    syn::custom_keyword!(fails_with);
}

/// The arguments of the attribute.
struct Mark {
    name: LitStr,
    expected: LitStr,
}

impl Parse for Mark {
    fn parse(input: ParseStream) -> syn::Result<Self> {
        let name = input.parse()?;
        if input.is_empty() {
            return Err(
                input.error(r#"add `, fails_with = "…"`; EPOCHAL_SHOW_BUGS=1 shows how the test fails"#)
            );
        }
        let _: (Token![,], keyword::fails_with, Token![=]) = (input.parse()?, input.parse()?, input.parse()?);
        let expected: LitStr = input.parse()?;
        if expected.value().trim().is_empty() {
            return Err(syn::Error::new(expected.span(), "any failure would match this"));
        }
        let _: Option<Token![,]> = input.parse()?;
        Ok(Self { name, expected })
    }
}

/// Marks a test as expected to fail in one way: `#[known_bug("B3", fails_with = "blocks held after")]`. The attribute
/// goes below `#[test]` or `#[tokio::test]`.
///
/// The test still runs. It passes only if its body panics, or returns an error, with a message that contains that text.
/// So a fix must take the mark away, and neither a broken set-up nor another bug can hide behind it. Choose words that
/// only the check of this bug can say, and mark only a test that fails every time. With `EPOCHAL_SHOW_BUGS` set, the
/// mark has no effect.
#[proc_macro_attribute]
pub fn known_bug(mark: TokenStream, test: TokenStream) -> TokenStream {
    let Mark { name, expected } = parse_macro_input!(mark as Mark);
    let ItemFn { attrs, vis, sig, block } = parse_macro_input!(test as ItemFn);
    let test = &sig.ident;
    let run = match sig.output {
        ReturnType::Default => quote!({ #test(); None }),
        ReturnType::Type(..) => quote!(#test().err().map(|error| format!("{error:?}"))),
    };
    quote! {
        #(#attrs)*
        #vis fn #test() {
            #sig #block

            let failure = ::std::panic::catch_unwind(|| #run).unwrap_or_else(|panic| {
                let message = panic.downcast_ref::<String>().map(String::as_str);
                Some(message.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default().to_owned())
            });
            let (name, expected) = (#name, #expected);
            match (failure, ::std::env::var_os("EPOCHAL_SHOW_BUGS").is_some()) {
                (None, true) => {}
                (None, false) => panic!("{name} no longer shows: remove this mark, and its row in the known issues"),
                (Some(failure), false) if failure.contains(expected) => {}
                (Some(failure), true) if failure.contains(expected) => panic!("{name} is still open: {failure}"),
                (Some(failure), _) => panic!("this is not {name}, which fails with {expected:?}: {failure}"),
            }
        }
    }
    .into()
}
