package client_test

import (
	"context"
	"log"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
)

func ExampleOperator_SignPlan() {
	gateway := client.New("/run/pathmesh/api.sock")
	operator, err := client.LoadOperator("operator.key")
	if err != nil {
		log.Fatal(err)
	}
	operations := &pathmeshv1.OperationList{Operations: []*pathmeshv1.Operation{{
		Action: "update", Kind: "policy", Name: "payment",
		Changes: []*pathmeshv1.FieldChange{{Field: "sla.latency", Value: new("70ms")}},
	}}}
	request := &pathmeshv1.PlanEditRequest{
		Change:            &pathmeshv1.PlanEditRequest_OperationList{OperationList: operations},
		OperatorPublicKey: operator.PublicKey(),
	}
	plan, err := gateway.Config.PlanEdit(context.Background(), request)
	if err != nil {
		log.Fatal(err)
	}
	submission, err := operator.SignPlan(request, plan)
	if err != nil {
		log.Fatal(err)
	}
	response, err := gateway.Config.SubmitEdit(context.Background(), submission)
	if err != nil {
		log.Fatalf("the outcome of edit %s is unknown: %v", plan.Id, err)
	}
	log.Println(response.Result.Outcome, response.Result.Version)
}
