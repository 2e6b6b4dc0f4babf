package promises

import (
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"outsider/api"
)

func TestANodeThatReadsWithoutBoundReachesTheLimit(t *testing.T) {
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { io.Copy(io.Discard, r.Body) }))
	node.EnableHTTP2 = true
	node.StartTLS()
	defer node.Close()
	endpoint := api.Endpoint{URL: node.URL, Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: node.Certificate().Raw})}
	if taken := cram(endpoint, api.SubmitStream, time.Minute, func() []byte { return make([]byte, 1<<15) }); taken < streamMiB {
		t.Errorf("it took only %v MiB", taken)
	}
}
