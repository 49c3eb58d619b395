# A five-minute check, and CI in fifteen
