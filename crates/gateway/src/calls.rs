//! What every call goes through on its way to its route: authentication, admission, the audit trail and the count of answers.

use std::sync::Arc;

use axum::Router;
use axum::body::{Body, Bytes, HttpBody};
use axum::extract::Request;
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, Method};
use axum::response::{IntoResponse, Response};
use epochal_serving::guests::OpenCall;
use futures_util::{StreamExt, stream};
use tower::ServiceExt;

use crate::admission::Admission;
use crate::audit::Audit;
use crate::credentials::Pass;
use crate::error::Error;
use crate::gateway::Gateway;
use crate::listener::Link;
use crate::reading::Reading;

pub struct Calls {
    pub gateway: Gateway,
    pub routes: Router,
    pub audit: Arc<Audit>,
    pub admission: Admission,
    pub reading: Reading,
}

impl Calls {
    /// The credential is read at once, so that the connection is off probation before any more of it is read.
    pub fn respond(self: Arc<Self>, request: Request, link: Arc<Link>) -> impl Future<Output = Response> {
        let (open, pass) = (link.open_call(), self.authenticate(request.headers(), &link));
        let has_place = link.take_place(pass.is_some());
        self.record(request, link, open, pass, has_place)
    }

    async fn record(
        self: Arc<Self>,
        mut request: Request,
        link: Arc<Link>,
        open: OpenCall,
        pass: Option<Arc<Pass>>,
        has_place: bool,
    ) -> Response {
        let is_probe = pass.is_none() && matches!(request.uri().path(), "/health" | "/live");
        let record = (!is_probe).then(|| self.audit.begin(&mut request, pass.as_deref(), link.from));
        let metrics = self.gateway.metrics();
        let response = match &pass {
            None => self.route(request).await,
            Some(pass) if has_place => self.answer(request, pass, &link, open).await.into_response(),
            Some(_) => {
                metrics.shed.inc();
                let why = "overloaded: this call was not begun, since every connection that the limit on open files allows is busy";
                Error::Unavailable(why.into()).into_response()
            }
        };
        metrics.responses.get_or_create(&[("status", response.status().as_u16())]).inc();
        if let Some(record) = record {
            record.end(response.status());
        }
        response
    }

    fn authenticate(&self, headers: &HeaderMap, link: &Link) -> Option<Arc<Pass>> {
        let token = match headers.get(AUTHORIZATION) {
            None => None,
            Some(value) => match value.to_str().ok()?.split_once(' ')? {
                (scheme, token) if scheme.eq_ignore_ascii_case("bearer") => Some(token.trim()),
                _ => return None,
            },
        };
        let names = link.names();
        self.gateway.credentials().read().find(token, names)
    }

    async fn route(&self, request: Request) -> Response {
        let Ok(response) = self.routes.clone().oneshot(request).await;
        response
    }

    /// An order whose body has come is answered whatever becomes of its pass. A read may wait or stream for long, so it ends with the pass.
    async fn answer(
        &self,
        mut request: Request,
        pass: &Arc<Pass>,
        link: &Arc<Link>,
        open: OpenCall,
    ) -> Result<Response, Error> {
        if !pass.is_ready {
            let why = "the gateway is preparing for this caller's new settings, and its log says if that is held up";
            return Err(Error::Unavailable(why.into()));
        }
        request.extensions_mut().insert(pass.caller.clone());
        let Self { gateway, admission, .. } = self;
        let holder = Holder { pass: pass.clone(), link: link.clone() };
        let (response, reader) = match *request.method() {
            Method::POST => {
                let route = |request: Request| {
                    link.wire
                        .attend(request.version(), self.route(request.map(|body| holder.vouch_for(body))))
                };
                (admission.pass(gateway, &pass.caller, request, route).await?, None)
            }
            Method::DELETE => (self.route(request).await, None),
            _ => {
                let uri = request.uri().clone();
                let read = self.reading.pass(pass.caller.id(), uri.path(), self.route(request));
                (
                    holder.while_valid(read).await?.inspect_err(|_| _ = gateway.metrics().shed.inc())?,
                    Some(holder),
                )
            }
        };
        if response.body().size_hint().exact().is_some() {
            return Ok(response);
        }
        Ok(response.map(|body| {
            let first = (body.into_data_stream(), reader, open);
            Body::from_stream(stream::try_unfold(first, async |(mut parts, reader, open)| {
                let part = match &reader {
                    Some(reader) => reader.while_valid(parts.next()).await.map_err(axum::Error::new)?,
                    None => parts.next().await,
                };
                Ok::<_, axum::Error>(part.transpose()?.map(|part| (part, (parts, reader, open))))
            }))
        }))
    }
}

/// Whoever a call is from.
struct Holder {
    pass: Arc<Pass>,
    link: Arc<Link>,
}

impl Holder {
    /// A body that fails at its end unless the pass is still good. Otherwise a caller could begin calls while it has the right, and
    /// say what they order once it has lost it.
    fn vouch_for(self, body: Body) -> Body {
        let end = stream::once(async move {
            match !self.pass.ended.initialized() && self.pass.fits(self.link.names()) {
                true => Ok(Bytes::new()),
                false => Err(axum::Error::new(changed())),
            }
        });
        Body::from_stream(body.into_data_stream().chain(end))
    }

    async fn while_valid<T>(&self, read: impl Future<Output = T>) -> Result<T, Error> {
        tokio::select! {
            biased;
            _ = self.pass.ended.wait() => Err(changed()),
            found = read => if self.pass.fits(self.link.names()) { Ok(found) } else { Err(changed()) },
        }
    }
}

fn changed() -> Error {
    Error::Unavailable("the caller's credential or its rights have changed".into())
}
