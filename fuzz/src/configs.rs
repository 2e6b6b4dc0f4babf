//! A node's `config.toml`. One that is accepted can be written out, and then reads back the same.

use epochal_node::Config;

pub fn feed(bytes: &[u8]) {
    let Ok(Ok(config)) = str::from_utf8(bytes).map(Config::parse) else { return };
    let written = toml::to_string(&config).expect("what was read can be written");
    let again = Config::parse(&written).expect("what was written can be read");
    assert_eq!(toml::to_string(&again).unwrap(), written);
}

pub fn seeds() -> Vec<Vec<u8>> {
    let shown = include_str!("../../deploy/config.toml").replace("\n#= ", "\n");
    let defaults: Vec<_> = shown.lines().filter(|line| !line.starts_with('#')).collect();
    let (key, digest) = ("01".repeat(32), "02".repeat(32));
    let tables = format!(
        "peer_listen = '[::]:7100'\napi_listen = '0.0.0.0:7200'\ncredentials = {{ payroll = '{digest}' }}\n\
         routes = {{ 'bank.example:7100' = '10.0.0.1:7100' }}\nseeds = [{{ key = '{key}', address = 'a:1' }}]\n"
    );
    vec![defaults.join("\n").into(), tables.into()]
}

#[test]
fn the_seeds_are_sound() {
    seeds().iter().for_each(|seed| drop(Config::parse(str::from_utf8(seed).unwrap()).unwrap()));
}
