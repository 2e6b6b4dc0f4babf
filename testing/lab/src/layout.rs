//! Where each validator and client runs, and on which ports.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use epochal_protocol::ClientId;

use crate::workload::Part;

/// Below the range from which Linux picks the ports of outgoing connections.
const LOCAL_PORTS: Range<u16> = 16_384..32_768;
/// Runs on one machine claim ports a page at a time, by listening on the page's first.
const PAGE: u16 = 32;
/// One port each for peers, clients, operators and the cosigner.
const PORTS_PER_VALIDATOR: usize = 4;
/// One port for the coordinator, and one for the proxy.
const PORTS_PER_HOST: usize = 2;

/// `name`, or `name@site` with sites numbered from 0.
#[derive(Clone, Debug)]
pub struct HostName {
    pub name: String,
    pub site: Option<u32>,
}

impl FromStr for HostName {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (name, site) = text.split_once('@').map_or((text, None), |(name, site)| (name, Some(site)));
        match site.map(str::parse).transpose() {
            Ok(site) if !name.is_empty() => Ok(Self { name: name.into(), site }),
            _ => Err("write a name, or a name and a site's number, such as alpha@0"),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Host {
    pub name: String,
    /// The host's site, or `None` if it runs validators of every site.
    pub site: Option<u32>,
    pub coordinator_port: u16,
    pub proxy_port: u16,
}

#[derive(Clone, Copy, Debug)]
pub struct Place {
    pub host: usize,
    pub cosigner_host: usize,
    pub site: u32,
    pub peer_port: u16,
    pub api_port: u16,
    pub admin_port: u16,
    pub cosigner_port: u16,
}

#[derive(Debug)]
pub struct Layout {
    pub hosts: Vec<Host>,
    /// One for each validator, newcomers included.
    pub places: Vec<Place>,
    /// The hosts that offer load. The first of them gathers the records.
    pub loaders: Range<usize>,
    pub listen_on: Ipv4Addr,
    scheme: &'static str,
    sites: u32,
    _claims: Vec<TcpListener>,
}

impl Layout {
    /// Everything on this machine, on the ports from `first_port` upward, or else on some that no other run is using.
    pub fn local(validators: u32, sites: u32, first_port: Option<u16>) -> Result<Self> {
        let count = PORTS_PER_HOST + PORTS_PER_VALIDATOR * validators as usize;
        let (ports, claims) = match first_port {
            Some(first) => (consecutive(first, count)?, Vec::new()),
            None => claim(count)?,
        };
        let name = Ipv4Addr::LOCALHOST.to_string();
        let host = Host { name, site: None, coordinator_port: ports[0], proxy_port: ports[1] };
        let places = (ports[PORTS_PER_HOST..].chunks(PORTS_PER_VALIDATOR).zip(0..validators))
            .map(|(ports, validator)| Place::new(0, validator % sites, |nth| ports[nth]));
        let (hosts, places) = (vec![host], places.collect());
        Ok(Self {
            hosts,
            places,
            loaders: 0..1,
            listen_on: Ipv4Addr::LOCALHOST,
            scheme: "http",
            sites,
            _claims: claims,
        })
    }

    /// Deals the validators over `serving` in turn. No two share a port, so hosts may share a machine.
    pub fn split(
        serving: &[HostName],
        loading: &[HostName],
        validators: u32,
        sites: u32,
        port: u16,
    ) -> Result<Self> {
        let count = serving.len() + loading.len();
        let end = usize::from(port) + PORTS_PER_HOST * count + PORTS_PER_VALIDATOR * validators as usize;
        ensure!(end <= LOCAL_PORTS.end.into(), "the run's ports would reach {end}; lower --port");
        let nth_port = |nth: usize| port + nth as u16;
        let named = serving.iter().zip(0..).chain(loading.iter().zip(0..));
        let hosts: Vec<_> = (named.enumerate())
            .map(|(index, (host, turn))| Host {
                name: host.name.clone(),
                site: Some(host.site.unwrap_or(turn % sites)),
                coordinator_port: nth_port(PORTS_PER_HOST * index),
                proxy_port: nth_port(PORTS_PER_HOST * index + 1),
            })
            .collect();
        let place = |validator: usize| {
            let (host, first) =
                (validator % serving.len(), PORTS_PER_HOST * count + PORTS_PER_VALIDATOR * validator);
            Place::new(host, hosts[host].site.unwrap_or_default(), |nth| nth_port(first + nth))
        };
        let places = (0..validators as usize).map(place).collect();
        let loaders = loaders(serving, loading);
        Ok(Self {
            hosts,
            places,
            loaders,
            listen_on: Ipv4Addr::UNSPECIFIED,
            scheme: "http",
            sites,
            _claims: Vec::new(),
        })
    }

    /// Has the nodes serve clients with TLS. Each cosigner moves to the next host that runs validators, in its own site if
    /// there is one, unless it `must_stay`.
    pub fn deploy(&mut self, must_stay: impl Fn(u32) -> bool) {
        self.scheme = "https";
        let serving = if self.loaders.start == 0 { self.hosts.len() } else { self.loaders.start };
        for (place, _) in self.places.iter_mut().zip(0..).filter(|(_, validator)| !must_stay(*validator)) {
            let others = (place.host + 1..serving).chain(0..place.host);
            let nearest = others.min_by_key(|&host| self.hosts[host].site != Some(place.site));
            place.cosigner_host = nearest.unwrap_or(place.host);
        }
    }

    pub fn host_of(&self, validator: u32, part: Part) -> usize {
        match part {
            Part::Node => self.place(validator).host,
            Part::Cosigner => self.place(validator).cosigner_host,
        }
    }

    pub fn gatherer(&self) -> usize {
        self.loaders.start
    }

    pub fn place(&self, validator: u32) -> Place {
        self.places[validator as usize]
    }

    pub fn validators(&self) -> Range<u32> {
        0..self.places.len() as u32
    }

    pub fn validators_on(&self, host: usize) -> Vec<u32> {
        self.validators().filter(|&validator| self.place(validator).host == host).collect()
    }

    /// Every site that can have a validator or a client.
    pub fn sites(&self) -> Range<u32> {
        0..self.hosts.iter().filter_map(|host| Some(host.site? + 1)).fold(self.sites, u32::max)
    }

    pub fn site_of_client(&self, client: ClientId) -> u32 {
        self.hosts[host_of_client(&self.loaders, client)].site.unwrap_or(client.0 % self.sites)
    }

    pub fn peer_address(&self, validator: u32) -> String {
        let place = self.place(validator);
        format!("{}:{}", self.hosts[place.host].name, place.peer_port)
    }

    pub fn api_address(&self, validator: u32) -> String {
        let place = self.place(validator);
        format!("{}:{}", self.hosts[place.host].name, place.api_port)
    }

    pub fn endpoint(&self, validator: u32) -> String {
        format!("{}://{}", self.scheme, self.api_address(validator))
    }
}

/// The hosts that offer load.
pub fn loaders(serving: &[HostName], loading: &[HostName]) -> Range<usize> {
    if loading.is_empty() { 0..serving.len() } else { serving.len()..serving.len() + loading.len() }
}

pub fn host_of_client(loaders: &Range<usize>, client: ClientId) -> usize {
    loaders.start + client.0 as usize % loaders.len()
}

impl Place {
    fn new(host: usize, site: u32, port: impl Fn(usize) -> u16) -> Self {
        Self {
            host,
            cosigner_host: host,
            site,
            peer_port: port(0),
            api_port: port(1),
            admin_port: port(2),
            cosigner_port: port(3),
        }
    }
}

/// The ports from `first` upward, all of which must be free.
fn consecutive(first: u16, count: usize) -> Result<Vec<u16>> {
    let ports: Vec<_> = (first..=u16::MAX).take(count).collect();
    ensure!(
        ports.len() == count,
        "the run needs {count} ports, and there are fewer from {first}; lower --port"
    );
    for &port in &ports {
        TcpListener::bind((Ipv4Addr::LOCALHOST, port)).with_context(|| {
            format!("the run needs {count} ports from {first}, and cannot have {port}; give another --port")
        })?;
    }
    Ok(ports)
}

/// Free ports, and the listeners that keep other runs off them even while a validator is down.
fn claim(count: usize) -> Result<(Vec<u16>, Vec<TcpListener>)> {
    let listen = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
    let (mut ports, mut claims) = (Vec::new(), Vec::new());
    for page in LOCAL_PORTS.step_by(PAGE.into()).rev() {
        if ports.len() < count
            && let Some(claim) = listen(page)
        {
            claims.push(claim);
            ports.extend((page + 1..page + PAGE).filter(|&port| listen(port).is_some()));
        }
    }
    ensure!(ports.len() >= count, "the run needs {count} ports, and only {} are free", ports.len());
    Ok((ports, claims))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_run_that_is_given_a_port_takes_those_after_it_or_names_the_one_that_is_taken() {
        let (free, _claims) = claim(1).unwrap();
        let first = free.windows(6).find(|run| run[5] == run[0] + 5).unwrap()[0];
        let layout = Layout::local(1, 1, Some(first)).unwrap();
        assert_eq!((layout.hosts[0].coordinator_port, layout.place(0).cosigner_port), (first, first + 5));

        let _taken = TcpListener::bind((Ipv4Addr::LOCALHOST, first + 3)).unwrap();
        let error = Layout::local(1, 1, Some(first)).unwrap_err().to_string();
        assert!(error.contains(&format!("cannot have {}", first + 3)), "{error}");
        assert!(Layout::local(1, 1, Some(u16::MAX)).unwrap_err().to_string().contains("lower --port"));
    }

    #[test]
    fn a_deployed_cosigner_is_on_another_host_of_its_site_if_there_is_one() {
        let hosts = ["a@0", "b@1", "c@0"].map(|name| name.parse().unwrap());
        let mut layout = Layout::split(&hosts, &["x".parse().unwrap()], 4, 2, 10_000).unwrap();
        layout.deploy(|validator| validator == 3);
        assert!(layout.validators().map(|it| layout.host_of(it, Part::Cosigner)).eq([2, 2, 0, 0]));
    }

    #[test]
    fn two_runs_at_once_share_no_port() {
        let layouts = [Layout::local(20, 3, None).unwrap(), Layout::local(20, 3, None).unwrap()];
        let places = layouts.iter().flat_map(|layout| &layout.places);
        let ports: BTreeSet<_> =
            places.flat_map(|at| [at.peer_port, at.api_port, at.admin_port, at.cosigner_port]).collect();
        assert_eq!(ports.len(), 2 * 20 * PORTS_PER_VALIDATOR);
    }
}
