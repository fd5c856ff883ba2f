"""The routers against which Hearthline is measured."""
