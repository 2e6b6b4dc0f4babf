// Pays an invoice through a gateway, once however often it is run, and then finds the payment among the events.
//
// Usage: GATEWAY_URL=… GATEWAY_TOKEN=… go run . INVOICE
package main

//go:generate go tool oapi-codegen -generate types,client -package gateway -o gateway/client.go ../../../crates/gateway/openapi.json

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"os"
	"time"

	"example.com/pay/gateway"
)

// pay repeats the call until the order has an outcome. Silence, 202 and 5xx are none, and the key makes repeating safe.
func pay(ctx context.Context, client *gateway.ClientWithResponses, key string, payment gateway.NewPayment) (*gateway.Order, error) {
	for ctx.Err() == nil {
		answer, err := client.PayWithResponse(ctx, &gateway.PayParams{IdempotencyKey: key}, payment)
		switch {
		case err != nil || answer.JSON202 != nil || answer.StatusCode() >= 500:
			time.Sleep(time.Second)
		case answer.JSON200 != nil:
			return answer.JSON200, nil
		default:
			return nil, fmt.Errorf("%s: %s", answer.Status(), answer.Body)
		}
	}
	return nil, fmt.Errorf("no outcome yet, so run this again with the same invoice: %w", ctx.Err())
}

// awaitCredit reads events up to the payment's credit. A real service stores `Next` with what it has booked, and resumes from there.
func awaitCredit(ctx context.Context, client *gateway.ClientWithResponses, id string) (*gateway.Event, error) {
	after, wait := "0", int32(30)
	for {
		page, err := client.ListEventsWithResponse(ctx, &gateway.ListEventsParams{After: &after, Wait: &wait})
		if err != nil {
			return nil, err
		}
		if page.JSON200 == nil {
			return nil, fmt.Errorf("%s: %s", page.Status(), page.Body)
		}
		for _, event := range page.JSON200.Events {
			if event.Id == id && event.Direction == gateway.Incoming {
				return &event, nil
			}
		}
		after = page.JSON200.Next
	}
}

func authorize(_ context.Context, request *http.Request) error {
	request.Header.Set("Authorization", "Bearer "+os.Getenv("GATEWAY_TOKEN"))
	return nil
}

func run(invoice string) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	client, err := gateway.NewClientWithResponses(os.Getenv("GATEWAY_URL"), gateway.WithRequestEditorFn(authorize))
	if err != nil {
		return err
	}
	order, err := pay(ctx, client, invoice, gateway.NewPayment{From: "0", To: "3", Amount: "19.99", Currency: "EUR"})
	if err != nil {
		return err
	}
	credit, err := awaitCredit(ctx, client, *order.Id)
	if err != nil {
		return err
	}
	fmt.Println(credit.Account, "received", credit.Amount, credit.Currency, "as", credit.Id)
	return nil
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("give the invoice's number")
	}
	if err := run(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}
